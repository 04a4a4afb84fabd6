// Keeps requests that are known to be the later ones ahead of a copy that a wrong clock has dated after them.
#pragma once

#include "fleet/records/lineage.hpp"

namespace hover {

// The fields that these foundings wrote in `ours` and that `theirs` would overrule, each dated just after its rival.
// So one beats nothing that its rival would not have beaten (journal/fleet-time.md).
[[nodiscard]] std::vector<Row> reasserted(const Records& ours, const Records& theirs, Foundings later);

}  // namespace hover
