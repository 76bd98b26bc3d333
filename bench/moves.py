"""moves.py SCENARIO RULE [drill options]: one drill, and what the guardian did in it."""
import sys,os,subprocess,json,csv,time,threading,shutil,collections as C
root=os.path.dirname(os.path.dirname(os.path.abspath(__file__)))
sc,rule=sys.argv[1:3]; out=f'/tmp/moves{os.getpid()}'; tr=out+'.trace'; open(tr,'w')
for k in 'GTXYZ':
    if k in rule: open('/tmp/rule-'+k,'w')
    elif os.path.exists('/tmp/rule-'+k): os.remove('/tmp/rule-'+k)
open('/dev/shm/alerts','w')
if 'P' in rule: pf=subprocess.Popen('sleep 7; perf record -q -C 14-17 -e cpu-clock -F 997 -o /tmp/p.data -- sleep 4',shell=True)
stat=[]
def sample():
    while True:
        stat.append((time.monotonic(),[int(l.split()[4])+int(l.split()[5]) for l in open('/proc/stat') if l[:3]=='cpu' and l[3]!=' '])); time.sleep(.5)
threading.Thread(target=sample,daemon=True).start()
t=time.time()
p=subprocess.run([root+'/build/tidal','drill',f'{root}/{sc}.toml' if '/' in sc else f'{root}/bench/scenarios/{sc}.toml','--out',out]+sys.argv[3:],env=dict(os.environ,RULE=rule,TRACE=tr),capture_output=True,text=True)
try: r=json.load(open(out+'/report.json'))
except Exception: print(sc,rule,(p.stdout+p.stderr)[-300:]); sys.exit()
T=[(l.split()[0],*map(int,l.split()[1:])) for l in open(tr)]
print(sc,rule,f'{time.time()-t:.0f}s',*[f'{n}={r[k]:.5g}' for n,k in dict(ok='passed',upm='unserved_per_million',gap='worst_gap',stops='safe_stops',latch='latched_stops',plate='plant_late_cycles',mplf='missed_per_leader_fault',rejoin='rejoin_ms_p99',cores='controller_cores',steal='steal_s').items()],[k for k,v in r['promises'].items() if v['broken']] if isinstance(r['promises'],dict) else '')
M=[x for x in T if x[0]=='M' and x[2]]
print('left home',len(M),'alerts',os.path.getsize('/dev/shm/alerts'),'relief',sum(x[3]<6 for x in M),'slow',sum(x[4] for x in M),'demoted',dict(C.Counter(x[3:] for x in T if x[0]=='D')))
G=[]
if r['unserved']:
    subprocess.run([root+'/build/tidal','export',out],capture_output=True)
    f=[os.path.join(d,'gaps.csv') for d,_,n in os.walk(out) if 'gaps.csv' in n]
    G=list(csv.DictReader(open(f[0]))); G.sort(key=lambda g:-float(g['from_us'])); n=0; G=[g for g in G if (n:=n+int(g['to_cycle'])-int(g['from_cycle'])+1)<=r['unserved']]
if 'P' in rule: sys.stdout.flush(); os.system("for s in 'comm,dso 10' 'comm,sym 20'; do set -- $s; perf report -i /tmp/p.data --sort $1 --stdio 2>/dev/null | grep -v '^#' | head -$2 | sed -E 's/tidal(-|::)//g; s/ +/ /g' | cut -c1-52; done")
elif T:
  t0=T[0][1]; B=C.defaultdict(C.Counter)
  for w,t,a,b,c in T:
    k=B[(t-t0)//500000]; k[w]+=1
    if w in 'BL': k['x'+w]=max(k['x'+w],b)
  for g in G: B[(int(float(g['from_us']))-t0)//500000]['G']+=int(g['to_cycle'])-int(g['from_cycle'])+1
  for (a,x),(b,y) in zip(stat,stat[1:]):
    u=[100-(j-i)/(b-a) for i,j in zip(x,y)]; k=B[int(((a+b)*5e5-t0)//500000)]; k['h']=sum(u[:6])/6; k['p']=max(u[6:10]); k['r']=max(u[12:])
  top=sorted(sorted(B,key=lambda k:(-B[k]['G'],-B[k]['L']))[:2])
  print('t gaps moves demote withheld late maxlate_ms busy hk/plant/maxcore')
  for k in top: b=B[k]; print(k/2,b['G'],b['M'],b['D'],b['W'],b['L'],b['xL']//1000,b['xB'],'%d/%d/%d'%(b['h'],b['p'],b['r']))
  U=[[100-(j-i)/(b-a) for i,j in zip(x,y)] for (a,x),(b,y) in zip(stat,stat[1:])]; U.sort(key=sum); print('cores',*[int(u) for u in U[len(U)*3//4]])
  G.sort(key=lambda g:float(g['from_us']))
  print('first',[(g['turbine'],round((float(g['from_us'])-t0)/1e6,2),int(g['to_cycle'])-int(g['from_cycle'])+1) for g in G[:5]],'by50',sorted(C.Counter(int(g['turbine'])//50 for g in G).items()))
  if G:
    c0=int(G[0]['from_cycle'])-(float(G[0]['from_us'])-t0)/1e4
    F=C.Counter((x['do'][:7],round((int(x['from_cycle'])-c0)/100,1)) for x in csv.DictReader(open(f[0].replace('gaps','faults'))))
    print('faults',*[f'{d}@{t}x{n}' for (d,t),n in sorted(F.most_common(6),key=lambda e:e[0][1])])
shutil.rmtree(out)
