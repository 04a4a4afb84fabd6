#include "fleet/base/release.hpp"

namespace hover {

const char* release() { return HOVER_VERSION; }

}  // namespace hover
