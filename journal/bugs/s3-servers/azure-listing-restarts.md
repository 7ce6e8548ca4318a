# On Azure, one failed page restarted a listing, and an offset saved no page

**Found by** an independent tester (a model).

**Symptom.** With every 20th of 40 pages throttled, `add-files` failed after 600 requests. Each poll of a follower listed the whole Delta log.

**Cause.** All pages were one attempt of the limiter, and the offset was applied only after the last page, because a hierarchical namespace does not list in byte order.

**Fix.** A later page is repeated from its marker, with a backoff of up to 3 s in total. An offset directly below the prefix is sent as `startFrom`, cut at its first character that is no letter or digit, where both orders agree. The client still filters and sorts. Azurite ignores `startFrom`, so this has run only against mocks.

**Cost.** The limiter does not see the throttling of a later page.

**Tests.** `listing_resumes_from_its_marker_after_a_throttled_page` and `listing_starts_at_its_offset`.
