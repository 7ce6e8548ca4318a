# A renewed TLS certificate was not served

**Found by** an independent tester (a model).

**Symptom.** After Kubernetes had renewed the Secret, the node served the old certificate until a restart.

**Cause.** Both files were read once.

**Fix.** The node compares their content every second, and keeps the previous pair while the new one is invalid or half replaced.

**Cost.** Two small reads a second.

**Tests.** `renewed_certificate_is_served_once_its_key_has_arrived` in `vlake`.
