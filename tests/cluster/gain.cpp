// The library of setting_job, which is built with two values of GAIN.

[[gnu::visibility("default")]] int gain_of_library() { return GAIN; }
