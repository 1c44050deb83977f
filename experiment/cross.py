import sys,os,time,glob,math
NAMES=dict(t=0,div=1,nohold=2,p=3,local=4,mid=5,h=6,route=7,reset=8,tail=9,alloc=10,share=11,visit=12)
def encode(v):
    w=[0]*14
    for part in v.split(','):
        k=part.rstrip('0123456789'); x=int(part[len(k):] or 1)
        if k=='all':
            for k in 'route reset tail alloc visit'.split(): w[NAMES[k]]=1
        else: w[NAMES[k]]=x*(1000 if k in('t','local','mid') else 1)
    return ' '.join(map(str,w))
def write(*vs):
    f=os.environ['TUNING_FILE']; open(f+'.n','w').write('\n'.join(map(encode,vs))+'\n'); os.rename(f+'.n',f)
if sys.argv[1]=='set': write(sys.argv[2]); sys.exit()
pids=list(map(int,sys.argv[3:]))
tasks=[(p%2,t+'/schedstat') for p in pids for t in glob.glob(f'/proc/{p}/task/*') if 'snap' not in open(t+'/comm').read()]
def read():
    s=[0,0]
    for k,t in tasks:
        try: s[k]+=int(open(t).read().split()[0])
        except OSError: pass
    return s
def ratio(a,b):
    write(a,b); time.sleep(.15); x=read(); time.sleep(1); y=read(); return (y[1]-x[1])/(y[0]-x[0])
pairs=[p.split('+') for p in sys.argv[2].split()]; out=[[] for _ in pairs]
for _ in range(3):
    for (a,b),o in zip(pairs,out): o.append(100*(math.sqrt(ratio(a,a+','+b)/ratio(a+','+b,a))-1))
for (a,b),o in zip(pairs,out): print(a,'+',b,' '.join(f'{x:+.1f}' for x in o))
