#include <cstdio>
#include <ctime>
#include <blockwork/detail/simd.hpp>
#include "census/analysis/eddies.hpp"
#include "census/analysis/okubo_weiss.hpp"
#include "census/input/synthetic.hpp"
#include "algorithms/components/block_state.hpp"
#include "algorithms/components/packed_runs.hpp"
#include "packed_planes.hpp"
using namespace census; bw::MergedValues mv;

#include <immintrin.h>
#include "census/analysis/core_runs.hpp"
__attribute__((target("arch=x86-64-v4"),noinline)) void vsum(std::span<const CoreRuns::Run> runs,const Slice&s,const double*wd,float*mw,double*vo){
 for(auto&r:runs){ __m512 m=_mm512_setzero_ps(); __m512d v=_mm512_setzero_pd(); unsigned n=0; do{ __mmask16 k=_bzhi_u32(-1,std::min(r.cells-n,16u));
  __m512 x=_mm512_maskz_loadu_ps(k,&s.vorticity[r.candidate+n]); m=_mm512_min_ps(m,_mm512_maskz_loadu_ps(k,&s.w[r.candidate+n]));
  v+=_mm512_cvtps_pd(_mm512_castps512_ps256(x))*_mm512_maskz_loadu_pd(k,wd+r.column+n)+_mm512_cvtps_pd(_mm512_extractf32x8_ps(x,1))*_mm512_maskz_loadu_pd(k>>8,wd+r.column+n+8);}while((n+=16)<r.cells);
  *mw++=_mm512_reduce_min_ps(m); *vo++=_mm512_reduce_add_pd(v);} }
float MW[99999]; double VO[99999];
double now(){timespec t;clock_gettime(CLOCK_THREAD_CPUTIME_ID,&t);return t.tv_sec*1e9+t.tv_nsec;}
int main(int c,char**v){ const long L=atol(v[1]); if(c>2) bw::detail::instruction_set=bw::detail::InstructionSet(atoi(v[2]));
 auto ocean=make_synthetic({2,L,2400,3600},91); Geometry g(ocean->axes());
 bw::Decomposition d({.cells={2,L,2400,3600},.blocks={2,1,8,8},.periodic={false,false,false,true}});
 bw::components::Settings settings(d,{.min_cells=4,.track_axis=0},{});
 bw::Labeller labeller(d,{.min_cells=4,.track_axis=0},{});
 std::map<std::string,double> T; double cells=0,runs=0; std::map<std::string,double> B;
 auto time=[&](const char*n,auto f){double t=now();f();T[n]+=now()-t;};
 std::vector<std::vector<Slice>> all; std::vector<unsigned> ids;
 for(unsigned b=0;b<64;b+=L>4?3:1) for(unsigned t=0;t<2;++t){ bw::Box box=d.bounds(bw::BlockId(b+64*t)); auto r=ocean->open(box,t); ids.push_back(b+64*t);
   all.push_back(okubo_weiss({box,*r,{},ocean->encodings(t),0},g,Criteria{.smooth=8}));}
 std::map<std::string,double> best;
 for(int rep=0;rep<12;++rep){T.clear();B.clear();cells=runs=0; std::vector<bw::LabelRun> before;
 for(size_t n=0;n<ids.size();++n){ bw::Box box=d.bounds(bw::BlockId(ids[n])); Cores cores; bw::RunLayout layout(box); cells+=box.cells();
  time("1 cores",[&]{for(auto&s:all[n]) add_cores(cores,s,s.moments.threshold(0.2),box,g);}); runs+=cores.runs.size();
  time("1 find only",[&]{for(auto&s:all[n]) for(CoreRuns b(s,450,s.moments.threshold(0.2));!b.is_done();) b.next_band();});
  time("1 find+vsum",[&]{for(auto&s:all[n]) for(CoreRuns b(s,450,s.moments.threshold(0.2));!b.is_done();) vsum(b.next_band(),s,g.width_x.data(),MW,VO);});
  auto rs=cores.runs; size_t k; time("2 label",[&]{k=bw::components::label_runs(rs,layout,bw::BlockId(ids[n]),settings).part.components.size();});
  bw::Labelling l; time("3 label+sums",[&]{label_cores(std::move(cores),layout,g,labeller,l,bw::Block(d,bw::BlockId(ids[n]),bw::Round(),bw::PlanContext(mv,0)));});
  std::erase_if(rs,[](auto&r){return r.component==~0u;});
  if(n%2) time("4 overlaps(half)",[&]{bw::components::overlaps_between(before,rs,k);});
  namespace C=bw::components; bw::Bytes p;
  time("5 pack",[&]{p=C::pack_runs(rs,451);}); B["now"]+=p.size(); time("5 unpack",[&]{before=C::unpack_runs(p);});
  time("7 planes pack",[&]{p=C::planes::pack_runs(rs);}); B["planes"]+=p.size(); time("7 planes unpack",[&]{before=C::planes::unpack_runs(p);});
 } for(auto[k,t]:T) best[k]=rep?std::min(best[k],t):t;}
 printf("%.1f cells a run;",cells/runs); for(auto[k,b]:B)printf(" %s %.2f B",k.c_str(),b/runs); puts("");
 for(auto[k,t]:best)printf("%s: %.3f ns/cell %.2f ns/run\n",k.c_str(),t/cells,t/runs);
}
