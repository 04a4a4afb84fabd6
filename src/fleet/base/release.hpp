#pragma once

namespace hover {

// Of this program, such as "0.6.0".
[[nodiscard]] const char* release();

}  // namespace hover
