# A `float32` attribute matched other values, and returned a changed one

- **Found by** an independent tester of searches (a model).
- **Symptom.** After a later write of integers above 2^24, `views = 1700000050` also matched 1700000010, and 1700000128 came back as 1700000100.
- **Cause.** The values keep 64 bits, but a literal equalled the whole interval up to its nearest 32-bit value. A value that 32 bits can hold
  was printed with the shortest digits of that type, although the response described the column as `float64`.
- **Fix.** A literal equals itself and its nearest 32-bit value, and the values between them compare with the literal. The short digits are
  used only while all files store 32-bit floats.
- **Not chosen.** Refusing wider values would refuse every JSON row, and the documents say that the type accepts them.
- **Cost.** In a column of mixed files, a 32-bit 0.1 comes back as 0.10000000149011612, which is its exact value.
- **Tests.** `float32_literal_equals_no_value_between_itself_and_its_nearest_32_bit_value` and
  `test_float32_attribute_returns_wider_values_as_they_were_written`.
