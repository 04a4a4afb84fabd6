#pragma once

#include <sys/types.h>

#include "lab/check/record_file.hpp"

namespace hover::lab {

// What a process holds now. Only the product's daemons are searched for BPF maps: clients have too many descriptors.
[[nodiscard]] Resources resources_of(pid_t pid, bool with_maps);

// Writes one record for each of the lab's processes on this machine, and one for the whole machine, in which a map or
// memory shows that has outlived its process.
void write_footprints(RecordWriter<Footprint>& records, int machine, double scenario_s);

}  // namespace hover::lab
