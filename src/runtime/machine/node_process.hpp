#pragma once

#include "runtime/machine/node_event.hpp"
#include "runtime/machine/setup.hpp"

namespace bw {

// The main function of a node process.
void run_node(const JobSetup& job, const MachineSetup& machine, int event_socket);

// The name that the transport knows a node by.
std::string node_name(const Address& address);

}  // namespace bw
