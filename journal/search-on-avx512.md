# A search on AVX-512

The measurements of these changes follow with the comparison against other indexes.
