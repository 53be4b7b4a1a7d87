#include <blockwork/detail/activity.hpp>

namespace bw::detail {

constinit thread_local std::atomic<Activity>* shown_activity = nullptr;

}  // namespace bw::detail
