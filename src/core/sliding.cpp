#include <blockwork/sliding.hpp>

namespace bw::detail {

void open_slide(Plan& plan) {
  if (plan.slide) throw BadInput("a job slides once: declare all of its steps in one slide()");
  if (!plan.steps.empty()) {
    throw BadInput(
        "a job that slides has no steps before slide(): move them inside, or into an earlier job");
  }
  plan.slide.emplace();
}

void begin_join(Plan& plan) {
  Slide& slide = plan.slide.value();
  if (slide.join) throw BadInput("the windows of a job are joined once: call join() only once");
  slide.merge_index = plan.merge_count++;
  slide.initial = to_bytes(false);
  slide.fold = fold_by<bool>(std::logical_or());
  slide.split_floats = split_bytes<bool>;
}

}  // namespace bw::detail
