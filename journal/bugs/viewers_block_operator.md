# Viewers kept the operator out

- **Found by:** A model tester, on 0.4.0.
- **How it showed:** A read token at eight addresses sent GETs that announced a body and went silent. `hover backend drain` then got no answer.
- **Cause:** All reads shared 32 places, taken before the body had come, and every command begins with a read.
- **Fix:** A GET with a body is refused, and writers and peers have [places of their own](../http-limits.md#places).
- **Test:** `tests/finds/channel/test_viewers_block_operator.py`.
- **Cost:** None.
