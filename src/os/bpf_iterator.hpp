#pragma once

namespace hover {

// Runs an iterator's program, which prints nothing, over all that this thread's namespace holds. Throws Error.
void run_iterator(int program_fd);

}  // namespace hover
