# Gates never learnt the addresses of new controllers

- **Found by:** Reading, in 0.6.1.
- **How it showed:** In a unit test. The manual replaces controllers without giving gates the new `fleet.toml`. Once all were replaced, a gate said that no controller polled it, which lets its next boot pass for confirmed. One that had left the set asked only the old addresses for news.
- **Cause:** A gate knew a controller only by its file.
- **Fix:** A controller's poll says what it is, and the gate keeps the last seven such addresses beside those of its file.
- **Test:** `GateLearnsOfControllersThatItsFileLacks` in `tests/unit/control_word_test.cpp`.
- **Cost:** Three bytes in a controller's poll. A gate that restarts after it has left the set has only its file again.
