#pragma once
#include <fmt/format.h>
#include <cstring>
#include <cstdlib>
inline bool TRIAL(char c){ static const char* e=getenv("BW_TRIAL"); return e && strchr(e,c);}
#define TR(host,...) do{ if(TRIAL('t')) (host).note(Event::round, "T " + fmt::format(__VA_ARGS__)); }while(0)
