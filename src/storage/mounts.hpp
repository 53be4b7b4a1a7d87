#pragma once

#include <sys/types.h>

#include <string>

namespace bw::storage {

// The type, the source and the options of that device's file system, as in
// "lustre 10.0.0.1@tcp:/work rw,localflock". Empty if it is not listed.
std::string describe_mount(dev_t device);

}  // namespace bw::storage
