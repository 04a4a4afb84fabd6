# `service remove --wait` said that nothing had changed

- **Found by:** A model tester.
- **How it showed:** The command lost the controllers for 8 s. It ended with "nothing has changed", and the removal went on to reset every client.
- **Cause:** The error of a read, which is true of that read, escaped from the wait.
- **Fix:** Every read that follows a change goes through `ApiClient::get_if_current`. This wait lasts through 60 s of silence, and then says that the removal stands.
- **Same mistake:** A long block list, and the last step of `drain --wait`.
- **Test:** `tests/finds/cli/test_service_wait_says_nothing_changed.py`.
