// The map that holds packet/balancer/tables.hpp. The program's own file defines it.
#pragma once

#include "bpf/interface.hpp"

extern "C" MappedValue tables_map;
