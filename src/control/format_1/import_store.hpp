// Turns a whole store or backup of format 1 into one of format 2, with its log. These are pure functions.
#pragma once

#include "control/commits/archive.hpp"

namespace hover {

[[nodiscard]] bool is_format_1(ByteView whole);

// It keeps its version. Throws Error if the bytes are damaged.
[[nodiscard]] Commit import_commit(ByteView whole);

// What the store begins with in place of one in format 1: the same, as a new version that every node fetches.
[[nodiscard]] Bytes import_store(ByteView whole);

}  // namespace hover
