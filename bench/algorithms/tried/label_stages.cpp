#include <cstdio>
#include <ctime>
#include <fstream>
#include <blockwork/algorithms/label.hpp>
#include "algorithms/components/block_state.hpp"
double now(){timespec t;clock_gettime(CLOCK_THREAD_CPUTIME_ID,&t);return t.tv_sec*1e9+t.tv_nsec;}
int main(int c,char**v){ // file connectivity by bx
 std::vector<float> a(32L*720*1440); std::ifstream f(v[1]); f.seekg(128); f.read((char*)a.data(),a.size()*4);
 bw::Decomposition d({.cells={32,720,1440},.blocks={atol(v[3]),atol(v[4]),atol(v[4])}});
 bw::Values vals(bw::Box{{0,0,0},{32,720,1440}},a.data()); bw::RegionStatistics st(3,1);
 bw::components::Settings s(d,{.connectivity=atoi(v[2])},{}); double best[3]={1e99,1e99,1e99}; size_t runs,comps,h;
 for(int rep=0;rep<5;++rep){double T[3]={};runs=comps=h=0;
 for(unsigned b=0;b<d.block_count();++b){ bw::RunLayout l(d.bounds(bw::BlockId(b))); double t=now();
  auto r=bw::runs_within(vals,{.above=1.25},l); double u=now(); T[0]+=u-t;
  auto k=bw::components::label_runs(r,l,bw::BlockId(b),s); t=now(); T[1]+=t-u;
  auto m=st.measure(l,r,k.part.components.size(),{&vals,1}); T[2]+=now()-t; runs+=r.size(); comps+=k.part.components.size(); h=h*31+std::hash<std::string_view>()(m.text())+std::hash<std::string_view>()(bw::to_bytes(k).text());}
  for(int i=0;i<3;++i)best[i]=std::min(best[i],T[i]/a.size());}
 printf("%s c%s %sx%s: runs %.3f label %.3f measure %.3f; %.1f cells/run %zu %zx\n",v[1],v[2],v[3],v[4],best[0],best[1],best[2],1.*a.size()/runs,comps,h&0xffff);
}
