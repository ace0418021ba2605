"crowd.py [name=value ...] STEP ...   A secured cluster under a crowd. Run from the project's root."
import sys,os,json,time,subprocess as sp,threading,ssl,base64,glob,shutil,atexit,signal,collections as co,http.client as hc,http.server as hs,concurrent.futures as cf,re,resource
O=dict(slot=10,n=600,bad=20,users=100,nodes=3,memory='640m',workers=1,period=5000,life=90,parts=12,ramp=1000,backoff=1500,badGap=1000,cpus='',ccpus='',old=0,wait=90,hold=10,patience='10000,30000,3000',kinds='kafka-scram,kafka-pw,kafka-cert,kafka-token,mqtt-pw,mqtt-cert,mqtt-token,http-pw,http-cert,http-token,mqtt-cert',out='/tmp/crowds',tag='run')
steps=[]
for a in sys.argv[1:]:
    if '=' in a: k,v=a.split('='); O[k]=type(O[k])(v)
    else: steps.append(a)
globals().update({k.upper():v for k,v in O.items()}); KINDS=KINDS.split(','); HERE=os.path.dirname(os.path.abspath(__file__)); K=os.getcwd(); P0=12000+100*SLOT if os.environ.get('LOWPORTS') else 20000+100*SLOT
M=f'/dev/shm/crowds-{os.getpid()}'; LOG=f'{OUT}/{TAG}'; shutil.rmtree(LOG,ignore_errors=True); os.makedirs(M); os.makedirs(LOG); T0=time.time(); procs={}; workers=[]; NS=list(range(1,NODES+1)); ms=lambda:int(time.time()*1000)
LIB=os.environ.get('LIB') or os.path.realpath(f'{K}/target/builds/current'); OLDHOME=os.environ.get('OLDHOME') or glob.glob(f'{K}/target/releases/0.6.0*')[0]; ENV=dict(os.environ,KEELSON_LIB=LIB); isold={n:OLD for n in NS}
def say(*a): print(f'[{time.time()-T0:5.0f} {time.strftime("%T")}]',*a,flush=True)
@atexit.register
def _():
    for p in list(procs.values())+workers: p.kill(); p.wait()
    shutil.rmtree(M,ignore_errors=True)
signal.signal(15,lambda*a:sys.exit(1)); ip=lambda n:f'127.77.{SLOT}.{n}'
def must(c): r=sp.run(c,shell=True,text=True,capture_output=True,env=ENV); assert r.returncode==0,(c,r.stdout,r.stderr); return r.stdout
def cli(a,n=1):
    t=time.time()
    try: r=sp.run(f'exec {K}/bin/keelson {a} --server {ip(n)}:{P0+40+n} --config {M}/sec/admin.conf',shell=True,text=True,capture_output=True,env=ENV,timeout=150,stdin=sp.DEVNULL)
    except sp.TimeoutExpired: say('CLI HUNG',a); return 9
    say(f'keelson {a[:60]} -> {r.returncode} in {time.time()-t:.1f}s:',' | '.join((r.stdout+r.stderr).strip().splitlines()[:2])[:220]); return r.returncode
def disk(n,t=2): fd=os.open(f'{M}/ctl{n}',os.O_RDWR|os.O_CREAT); os.pwrite(fd,(t*1000).to_bytes(4,'little')+bytes(12),0); os.close(fd)
def start(*ns):
    for n in ns:
        disk(n); e=dict(ENV,LD_PRELOAD=f'{HERE}/shim.so',SHIM_CTL=f'{M}/ctl{n}'); a=lambda o:f'{ip(n)}:{P0+o+n}'
        if isold[n]: e.pop('KEELSON_LIB')
        procs[n]=sp.Popen((['taskset','-c',CPUS.split(',')[n-1]] if CPUS else[])+[f'{OLDHOME if isold[n] else K}/bin/keelson','server','--id',str(n),'--data',f'{M}/n{n}','--seeds',','.join(f'{ip(i)}:{P0+20+i}' for i in NS[:3]),'--listen',a(0),'--peer-listen',a(20),'--http-listen',a(40),'--mqtt-listen',a(60),'--memory',MEMORY,'--security',glob.glob(f'{M}/sec/nodes/*')[0],'--archive',f'file://{M}/bucket'],stdout=open(f'{LOG}/n{n}.log','a'),stderr=sp.STDOUT,env=e)
def kill(*ns,sig=9):
    ps=[procs.pop(n) for n in ns]
    for p in ps: p.send_signal(sig)
    for p in ps: p.wait()
CTX=ssl._create_unverified_context(); L=threading.local()
def http(n,m,path,b=None,timeout=30):
    d=L.__dict__
    try:
        c=d.get(n) or hc.HTTPSConnection(ip(n),P0+40+n,context=CTX,timeout=timeout); d[n]=c; c.request(m,path,b and json.dumps(b),{'Authorization':AUTH,**({'If-Match':'*'} if m=='DELETE' or 'fleets' in path else {})}); r=c.getresponse(); t=r.read().decode()
    except Exception as e: d.pop(n,None); return 0,repr(e)
    try: return r.status,json.loads(t)
    except Exception: return r.status,t
def admin(m,path,b=None,limit=120):
    t=time.time(); i=0
    while 1:
        ns=sorted(procs); s,r=http(ns[i%len(ns)],m,path,b); i+=1
        if s in(200,201,204) or m=='DELETE' and s==404: return r
        assert s in(0,500,503,504) and time.time()-t<limit,(m,path,s,r); time.sleep(.3)
def until(f,limit):
    t=time.time()
    while time.time()-t<limit:
        if f(): return True
        time.sleep(.25)
def ready(*ns):
    for n in ns:
        if not until(lambda:http(n,'GET','/readyz',timeout=5)[0]==200,90): say('NOT READY',n)
must(f'{K}/bin/keelson secure --out {M}/sec '+','.join(map(ip,NS))); AUTH='Basic '+base64.b64encode(b'admin:'+open(f'{M}/sec/admin.password','rb').read().strip()).decode(); os.makedirs(f'{M}/bucket'); start(*NS)
kind=lambda i:KINDS[i%len(KINDS)].split('-')[1]; open(f'{M}/devices','w').write(''.join(f'd{i}\n' for i in range(N) if kind(i)=='cert') or 'x\n')
must(f'{K}/bin/keelson secure --out {M}/sec --fleet trucks --devices {M}/devices')
if 'rotate' in steps: must(f'{K}/bin/keelson secure --out {M}/sec2 --fleet trucks --devices {M}/devices')
JWK={k:json.loads(must(f'''node -e 'k=crypto.generateKeyPairSync("ec",{{namedCurve:"P-256"}});fs.writeFileSync("{M}/{k}.pem",k.privateKey.export({{type:"pkcs8",format:"pem"}}));console.log(JSON.stringify({{...k.publicKey.export({{format:"jwk"}}),kid:"{k}"}}))' ''')) for k in('k1','k2')}; published=['k1']; away=0
class Issuer(hs.BaseHTTPRequestHandler):
    def do_GET(s): b=json.dumps({'keys':[JWK[k] for k in published]}).encode(); s.send_response(500 if away else 200); s.send_header('Content-Length',len(b)); s.end_headers(); s.wfile.write(b)
    def log_message(*a): pass
threading.Thread(target=hs.ThreadingHTTPServer(('127.0.0.1',P0+90),Issuer).serve_forever,daemon=True).start()
assert until(lambda:all(http(n,'GET','/healthz')[0]==200 for n in NS),90); assert until(lambda:cli('init')==0,60); ready(*NS)
for s in('scans','echo','state'): admin('PUT',f'/v1/streams/{s}',{'partitions':PARTS})
pem=lambda s:open(f'{M}/{s}/fleets/trucks/authority.pem').read()
admin('PUT','/v1/fleets/trucks',dict(authorities=pem('sec'))); admin('PUT','/v1/fleets/apps',dict(issuer='https://issuer.test',audience='keelson',keys=f'http://127.0.0.1:{P0+90}/keys'))
for f in('trucks','apps'): assert cli(f"user grant '{f}:*' --write 'scans/{{device}}' --write 'echo/{{device}}' --write 'state/{{device}}' --read 'echo/{{device}}'")==0
assert cli("user grant '*' --write scans --write echo --write state --read echo")==0
with cf.ThreadPoolExecutor(16) as x: list(x.map(lambda u:admin('PUT',f'/v1/users/u{u}',{'password':f'pw-u{u}-secret'}),range(USERS)))
say('set up; open files',resource.getrlimit(resource.RLIMIT_NOFILE)); S=co.Counter(); lat=[]; down={}; EV=[]; lag=[0]; lock=threading.Lock(); line=open(f'{LOG}/seconds','w')
def listen(w,p):
    for l in p.stdout:
        m=json.loads(l)
        with lock: S.update(m['S']); lat.extend(m['lat']); down[w]=m['down']; EV.extend(m['ev']); lag[0]=max(lag[0],m['lag'])
        if w==0: print(time.strftime('%T'),ndown(),max(m['lat'] or[0]),m['lag'],m['S'],file=line,flush=True)
for w in range(WORKERS):
    c=dict(O,w=w,dir=M,p0=P0,kinds=KINDS,patience=[int(x) for x in PATIENCE.split(',')]); p=sp.Popen((['taskset','-c',CCPUS] if CCPUS else[])+['node',f'{HERE}/crowd.js',json.dumps(c)],stdin=sp.PIPE,stdout=sp.PIPE,text=True); workers.append(p); threading.Thread(target=listen,args=(w,p),daemon=True).start()
def tell(**m):
    for p in workers: p.stdin.write(json.dumps(m)+'\n'); p.stdin.flush()
ndown=lambda:sum(sum(d.values()) for d in list(down.values())) if len(down)==WORKERS else N
def settle(name,hold=None):
    t=time.time(); time.sleep(3); ok=until(lambda:ndown()<=N*.01,WAIT); took=time.time()-t; time.sleep(HOLD if hold is None else hold)
    with lock: s=dict(S); S.clear(); l=sorted(lat) or[0]; lat.clear(); g=lag[0]; lag[0]=0
    say(f'== {name}:',f'99% in after {took:.0f}s' if ok else f'NOT IN {sum(map(co.Counter,down.values()),co.Counter())}',f'established p50={l[len(l)//2]} p99={l[int(len(l)*.99)]} max={l[-1]} ms; client lag {g}'); print('     ',dict(sorted(s.items(),key=lambda x:-x[1])[:26]),flush=True)
    for n,p in list(procs.items()):
        if p.poll() is not None: say('BUG: NODE ENDED',n,p.returncode); start(n)
    r=http(min(procs),'GET','/v1/status'); r=r if r[0] else http(min(procs),'GET','/v1/status'); print('      status:',str((r[1].get('health'),r[1].get('reason')) if r[0]==200 else r)[:300],flush=True)
begun={}; done={}; batch=[0]; restored=[0]; retired={}; targets=[]
def revoke():
    b=batch[0]; batch[0]+=1; ds=[i for i in range(N) if i%53==b and kind(i) in('cert','token')]; us=[u for u in range(USERS) if u%499==b+1]
    for g in [ds[i:i+100] for i in range(0,len(ds),100)]+us:
        names=[f'd{i}' for i in(g if type(g)==list else[i for i in range(N+BAD) if i%USERS==g and(i>=N or kind(i) in('pw','scram'))])]; t=ms(); tell(out=names); begun.update({n:t for n in names})
        if type(g)==list: admin('PATCH','/v1/revocations',{'add':[dict(fleet='trucks' if kind(i)=='cert' else 'apps',device=f'd{i}') for i in g]}); targets.extend(names)
        else: admin('DELETE',f'/v1/users/u{g}'); targets.append(f'u{g}')
        done.update({n:ms() for n in names})
        if ms()-t>5000: say('a revocation took',ms()-t)
def read(s,p):
    out=[]; f='start'
    while 1:
        b=admin('GET',f'/v1/streams/{s}/messages?partition={p}&from={f}&wait=0&limit=1000'); f=b['next']
        out+=[(m['key'],m['value'],m['timestamp'],[h['value'] for h in m.get('headers',[]) if h['name']=='keelson-sender']) for m in b['messages']]
        if f>=b['endOffset']: return out
def check():
    tell(quiet=True); time.sleep(PERIOD*1.5/1000+3); d=f'{M}/dump{ms()}-'; tell(dump=d); assert until(lambda:all(os.path.exists(d+str(w)) for w in range(WORKERS)),30); at=ms()
    cs={c['name']:c for w in range(WORKERS) for c in json.load(open(d+str(w)))}; bad=co.defaultdict(list); R=restored[0]; got=co.defaultdict(list); st=co.defaultdict(list); total=0
    for s in('scans','echo','state'):
        for p in range(PARTS):
            for k,v,t,who in read(s,p):
                c=cs[k]; v=v.split(); total+=1
                if who!={'cert':['trucks:'+k],'token':['apps:'+k]}.get(c['by'],[]) or s!='state' and v[0]!=k: bad['identity'].append((k,v,who))
                if s=='state': st[k].append((v[0],int(v[1]),t))
                else:
                    got[k].append(int(v[1]))
                    if int(v[2])>done.get(k,9e15): bad['revoked stored'].append((k,v,done[k]))
    for k,c in cs.items():
        g=got[k]; conns=c['conns']; info=(k,c['proto'],c['by'])
        if c['bad']:
            if g or conns: bad['wrong password honoured'].append(k)
            continue
        if not R and g not in(list(range(c['n'])),list(range(c['n']+1))): bad['lost or repeated'].append((info,c['n'],g[-30:]))
        for no,n,t0,acc,last,end,why in conns:
            if k in done and t0>done[k]: bad['revoked signed in'].append((info,n,t0-done[k],why))
            if k in done and acc<done[k] and(end or at)>done[k]+3000 and c['by'] in('cert','token'): bad['revoked stays'].append((info,n,(end or at)-done[k],why))
            if why and 'DISCONNECT 8e' in why: bad['false takeover'].append((info,no,n,t0,acc,end))
        if c['proto']=='mqtt' and k not in begun and not R:
            if c['up'] and c['got']<c['n']: bad['undelivered'].append((info,c['got'],c['n']))
            top=0; by={x[0]:x for x in conns}; offs={no for w,no,t in st[k] if w=='off'}
            for w,no,t in st[k]:
                if w=='on': top=max(top,no); continue
                if no<top: bad['will after a later online'].append((info,c['delay'],no,st[k][-6:],conns[-3:]))
                if no in by and(by[no][6] is None and t<at-2000 or by[no][4]>t+1000): bad['will of a live connection'].append((info,no,t,by[no]))
                if c['delay']: bad['will within its delay'].append((info,no,t,conns[-3:]))
            if not c['delay']:
                for x in conns:
                    if x[0]<top and x[0] not in offs: bad['no will'].append((info,x,st[k][-6:]))
    for e in list(EV):
        if e['e']=='refused':
            if e['t']>=begun.get(e['c'],9e15) or e['t']>=retired.get(e['gen'],9e15) or 'expired' in e['w'] and e.get('exp',9e15)<=e['t']: continue
            bad[f"refused {e['kind']} {e['w']}"].append((time.strftime('%T',time.localtime(e['t']/1000)),e))
        elif e['c'] not in begun and not(R and e['t']>R and e['e']!='foreign'): bad[e['e']].append(e)
    recs=[]; q='from=start'
    while 1:
        b=admin('GET',f'/v1/audit?{q}&limit=1000'); recs+=b['records']; q=f"after={b['next']}"
        if not b['records']: break
    words=co.Counter(w for r in recs for i in r['items'] if i['result']=='done' and re.search('Revo|Delete|Remove',r['action']) for w in set(re.findall(r'\b[du]\d+\b',i['target']+' '+i['details'])))
    if [t for t in targets if not words[t]]: bad['not audited']=[t for t in targets if not words[t]]
    wrong=sum(int(re.search(r'passwords: (\d+)',i['details'])[1]) for r in recs if r['action']=='SignIn' for i in r['items'])
    say(f'CHECK {total} messages, {len(recs)} audit records {dict(co.Counter(r["action"] for r in recs))}; wrong passwords audited {wrong}, refused {sum(c["refused"] for c in cs.values() if c["bad"])}; revoked {len(done)}:','all held' if not bad else'')
    for k,v in bad.items(): print('   !!',k,len(v),str(v[:2])[:700],flush=True)
    json.dump({k:v[:200] for k,v in bad.items()},open(f'{LOG}/bad{at}.json','w')); tell(quiet=False)
def storm(): tell(drop=1,keep=3)
settle('first')
for s in steps:
    say('--',s)
    if s=='crash': kill(2); settle('one down'); start(2); ready(2); revoke(); kill(1); settle('another down'); start(1); ready(1)
    if s=='restart': kill(*NS); start(*NS); revoke()
    if s=='stopall': kill(*NS,sig=15); start(*NS)
    if s=='majority': ns=NS[:NODES//2+1]; kill(*ns); time.sleep(25); start(*ns)
    if s=='roll':
        for n in NS:
            cli(f'node check {n} --wait 60',n); t=time.time(); kill(n,sig=15); say('stopped in',round(time.time()-t,1)); isold[n]=0; start(n); ready(n); revoke(); settle(f'rolled {n}',0)
        if OLD: storm(); cli('feature raise --yes')
    if s=='slow': disk(1,2000); storm(); revoke(); settle('slow'); disk(1)
    if s=='storm': storm(); time.sleep(1); cli('status'); revoke(); cli('node list',2); cli('user list',3); cli('audit')
    if s=='pause': procs[3].send_signal(19); time.sleep(15); procs[3].send_signal(18)
    if s=='issuer': away=1; kill(*NS); start(*NS); time.sleep(35); away=0
    if s=='hammer': tell(hammer=1); time.sleep(5); kill(2); start(2); settle('hammered'); tell(hammer=0)
    if s=='minute': time.sleep(55)
    if s=='rotate':
        admin('PUT','/v1/fleets/trucks',dict(authorities=pem('sec')+pem('sec2'))); published.append('k2'); time.sleep(1); tell(cert=2,kid='k2'); storm(); must(f'{K}/bin/keelson secure --out {M}/sec '+','.join(map(ip,NS))); time.sleep(4)
        retired[1]=ms(); admin('PUT','/v1/fleets/trucks',dict(authorities=pem('sec2')))
    if s=='restore':
        revoke(); kill(*NS); restored[0]=ms()
        for n in NS: shutil.rmtree(f'{M}/n{n}')
        start(*NS); time.sleep(12); until(lambda:cli(f'init --restore file://{M}/bucket')==0,120)
    if s=='check': check()
    else: settle(s)
say('end')
