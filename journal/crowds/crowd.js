// One share of a crowd. Prints a JSON line each second, and its clients' records at the end.
const tls=require('tls'),net=require('net'),crypto=require('crypto'),fs=require('fs');
const C=JSON.parse(process.argv[2]),now=Date.now,sleep=ms=>new Promise(r=>setTimeout(r,ms)),B=Buffer,cat=(...a)=>B.concat(a);
const G={cert:1,kid:'k1',stop:false,quiet:false,storm:0,avoid:[]};let S={},lat=[],ev=[];const count=k=>S[k]=(S[k]||0)+1;
const h=n=>{const b=B.alloc(2);b.writeInt16BE(n);return b},I=n=>{const b=B.alloc(4);b.writeInt32BE(n);return b},Q=n=>{const b=B.alloc(8);b.writeBigInt64BE(BigInt(n));return b};
const U=s=>{s=B.from(s);return cat(h(s.length),s)},Y=s=>{s=B.from(s);return cat(I(s.length),s)},by=(...a)=>B.from(a);
const uv=n=>{const o=[];while(n>127){o.push(n&127|128);n>>=7}o.push(n);return B.from(o)},vi=n=>uv(n*2);
const T=[];for(let i=0;i<256;i++){let c=i;for(let k=0;k<8;k++)c=c&1?c>>>1^0x82F63B78:c>>>1;T.push(c)}
const crc=b=>{let c=-1;for(const x of b)c=T[(c^x)&255]^c>>>8;return ~c};
const plain=tls.createSecureContext(),keys={};for(const k of['k1','k2'])keys[k]=crypto.createPrivateKey(fs.readFileSync(`${C.dir}/${k}.pem`));
const b64=o=>B.from(JSON.stringify(o)).toString('base64url');
function token(c){if(!c.tok||c.exp-now()<C.life*330||c.kid!=G.kid){const t=Math.floor(now()/1000),e=t+Math.floor(C.life*(1+Math.random()));c.exp=e*1000;c.kid=G.kid;
 const s=b64({alg:'ES256',kid:G.kid})+'.'+b64({iss:'https://issuer.test',aud:'keelson',sub:c.name,iat:t,exp:e});c.tok=s+'.'+crypto.sign('sha256',B.from(s),{key:keys[G.kid],dsaEncoding:'ieee-p1363'}).toString('base64url')}return c.tok}
function context(c){if(c.by!='cert')return plain;if(c.gen!=G.cert){const p=fs.readFileSync(`${C.dir}/sec${G.cert==1?'':2}/fleets/trucks/devices/${c.name}.pem`);c.ctx=tls.createSecureContext({cert:p,key:p});c.gen=G.cert;c.session=undefined}return c.ctx}
class Fail extends Error{}const fail=m=>{throw new Fail(m)};Error.stackTraceLimit=0;
class Conn{constructor(c,n){this.buf=B.alloc(0);this.why=null;
 this.raw=net.connect({host:`127.77.${C.slot}.${n}`,port:C.p0+{kafka:0,http:40,mqtt:60}[c.proto]+n,localAddress:`127.78.${C.slot}.${1+c.i%250}`,noDelay:true});
 this.raw.on('error',e=>this.end(e.code));this.raw.on('close',()=>setImmediate(()=>this.end('closed')));
 this.raw.on('connect',()=>{const s=this.s=tls.connect({socket:this.raw,secureContext:context(c),rejectUnauthorized:false,session:c.i%3==0?c.session:undefined});
  if(c.i%3==0)s.on('session',x=>c.session=x);s.on('secureConnect',()=>{this.ok=true;this.poke()});s.on('data',d=>{this.buf=this.buf.length?cat(this.buf,d):d;this.onData?.();this.poke()});s.on('error',e=>this.end(/ALERT/.test(e.code)?'REFUSED '+e.code:e.code));s.on('close',()=>this.end('closed'))})}
 end(w){if(!this.why){this.why=w;this.at=now();this.s?.destroy();this.raw.destroy();this.poke()}}poke(){const w=this.w;this.w=null;w?.()}
 async until(f,ms){let late=false;const t=setTimeout(()=>{late=true;this.poke()},ms);try{for(;;){const r=f();if(r)return r;if(this.why)fail(this.why);if(late)return null;await new Promise(r=>this.w=r)}}finally{clearTimeout(t)}}
 async get(f){return await this.until(f,this.deadline?Math.max(1,this.deadline-now()):30000)||fail('timeout')}
 take(n){const b=this.buf.subarray(0,n);this.buf=this.buf.subarray(n);return b}send(b){if(this.why)fail(this.why);this.s.write(b)}}
const secret=c=>c.by=='token'?token(c):c.bad?'wrong-'+c.i:'pw-'+c.user+'-secret';
const call=async(k,api,v,b)=>{k.send(Y(cat(h(api),h(v),I(1),U('crowd'),b)));return(await k.get(()=>k.buf.length>=4&&k.buf.length>=4+k.buf.readInt32BE(0)&&k.take(4+k.buf.readInt32BE(0)))).subarray(8)};
async function sasl(c,k){const step=async m=>{const r=await call(k,36,1,Y(m)),n=Math.max(0,r.readInt16BE(2));if(r.readInt16BE(0))fail('REFUSED '+r.readInt16BE(0)+' '+r.subarray(4,4+n));return r.subarray(8+n,8+n+r.readInt32BE(4+n)).toString()};
 const r=await call(k,17,1,U({scram:'SCRAM-SHA-256',pw:'PLAIN',token:'OAUTHBEARER'}[c.by]));if(r.readInt16BE(0))fail('REFUSED handshake '+r.readInt16BE(0));
 if(c.by=='pw')await step(`\0${c.user}\0${secret(c)}`);else if(c.by=='token'){await step(`n,,\x01auth=Bearer ${token(c)}\x01\x01`);k.tok=c.tok}
 else{const bare=`n=${c.user},r=${Math.random()}`,first=await step('n,,'+bare),f=Object.fromEntries(first.split(',').map(x=>[x[0],x.slice(2)])),H=(k,m)=>crypto.createHmac('sha256',k).update(m).digest();
  if(c.salt!=f.s){c.ck=H(await new Promise(r=>crypto.pbkdf2(secret(c),B.from(f.s,'base64'),+f.i,32,'sha256',(e,x)=>r(x))),'Client Key');c.salt=f.s}
  const fin='c=biws,r='+f.r,sig=H(crypto.createHash('sha256').update(c.ck).digest(),`${bare},${first},${fin}`);await step(fin+',p='+B.from(c.ck.map((x,i)=>x^sig[i])).toString('base64'))}}
const gap=(c,w)=>{ev.push({e:'gap',c:c.name,t:now(),w});count('gap');c.era++;c.seq=0;c.pid=null;return false};
const packet=(f,...b)=>{b=cat(...b);return cat(by(f),uv(b.length),b)},props=(...p)=>{p=cat(...p);return cat(uv(p.length),p)},pair=(k,v)=>cat(by(0x26),U(k),U(v));
const rv=(b,p)=>{let n=0,s=0;for(;;){if(p>=b.length)return null;const x=b[p++];n|=(x&127)<<s;s+=7;if(x<128)return[n,p]}};
const text=b=>b.toString('latin1').replace(/[^ -~]/g,'');
const reply=(k,t)=>k.get(()=>{const i=k.q.findIndex(x=>x[0]==t);return i>=0&&k.q.splice(i,1)[0][1]});
async function mpub(k,topic,v,retain,p){k.id=k.id%30000+1;k.send(packet(0x32|retain,U(topic),h(k.id),props(...p),B.from(v)));const r=await reply(k,4);return r.length>2&&r[2]>=128?r[2].toString(16)+' '+text(r.subarray(3)):null}
const P={kafka:{async open(c,k){await call(k,18,0,B.alloc(0));if(c.by!='cert')await sasl(c,k)},
 async put(c,k,v){if(c.by=='token'&&k.tok!=token(c)){await sasl(c,k);count('reauth')}
  if(c.pid==null){const r=await call(k,22,1,cat(h(-1),I(60000))),e=r.readInt16BE(4);if(e==31)fail('REFUSED initpid');if(e){count('initpid '+e);return false}c.pid=r.readBigInt64BE(6)}
  const f=s=>cat(vi(s.length),B.from(s)),r0=cat(by(0,0,0),f(c.name),f(v),by(0)),t=cat(h(0),I(0),Q(c.first),Q(c.first),Q(c.pid),h(0),I(c.seq),I(1),vi(r0.length),r0);
  const r=await call(k,0,7,cat(h(-1),h(-1),I(20000),I(1),U('scans'),I(1),I(c.i%C.parts),Y(cat(Q(0),I(t.length+9),I(-1),by(2),I(crc(t)),t)))),e=r.readInt16BE(4+7+8);
  if(e==0||e==46)return true;if(e==29||e==31)fail('REFUSED produce '+e);if(e==45||e==59)return gap(c,e);count('produce '+e);if(e==6)fail('notleader');return false}},
 http:{async open(){},async put(c,k,v){k.send(`POST /v1/streams/scans/messages?key=${c.name} HTTP/1.1\r\nHost: 127.77.${C.slot}.1\r\nProducer-Id: p${c.era}-${c.by=='pw'?c.i:''}\r\nSequence: ${c.seq}\r\n`+(c.by=='cert'?'':`Authorization: ${c.by=='token'?'Bearer '+token(c):'Basic '+B.from(c.user+':'+secret(c)).toString('base64')}\r\n`)+`Content-Length: ${v.length}\r\n\r\n${v}`);
  const r=(await k.get(()=>{const e=k.buf.indexOf('\r\n\r\n');if(e<0)return;const n=e+4+ +(/content-length: (\d+)/i.exec(k.buf.toString('latin1',0,e))?.[1]||0);return k.buf.length>=n&&k.take(n)})).toString(),s=+r.slice(9,12),body=r.split('\r\n\r\n')[1];
  if(s==200)return true;if(s==409)return gap(c,body);if(c.bad&&G.hammer){c.refused+=s==401;count('bad http '+s);return false}if(s<500&&s!=429)fail('REFUSED '+s+' '+(/"detail":"([^"]*)/.exec(body)?.[1]));count('http '+s);if(Math.random()<.2)fail('http5xx');return false}},
 mqtt:{async open(c,k){k.q=[];k.id=0;k.onData=()=>{for(;;){const l=rv(k.buf,1);if(!l||k.buf.length<l[0]+l[1])return;const f=k.buf[0],b=k.take(l[0]+l[1]).subarray(l[1]);
   if(f>>4==3){const n=b.readUInt16BE(0),q=f>>1&3,p=rv(b,2+n+(q?2:0)),v=b.subarray(p[0]+p[1]).toString().split(' ');if(q&&!k.why)k.s.write(packet(0x40,b.subarray(2+n,4+n)));count('delivered');
    if(v[0]!=c.name)ev.push({e:'foreign',c:c.name,v,t:now()});else{if(+v[1]>c.got)ev.push({e:'skipped',c:c.name,from:c.got,to:+v[1],t:now()});c.got=Math.max(c.got,+v[1]+1)}}
   else if(f>>4==14)k.end('DISCONNECT '+b[0]?.toString(16)+' '+text(b.subarray(1)));else k.q.push([f>>4,b])}};
  const pw=c.by!='cert';k.send(packet(0x10,U('MQTT'),by(5,0x2c|(pw?0xc0:0)),h(60),props(by(0x11),I(3600)),U(c.name),props(by(0x18),I(c.delay)),U('state/'+c.name),U('off '+k.no),...(pw?[U(c.user),U(secret(c))]:[])));
  const r=await reply(k,2);if(r[1])fail('REFUSED '+r[1].toString(16)+' '+text(r.subarray(2)));k.acc=now();k.deadline=0;
  if(!r[0]&&c.sub){ev.push({e:'sessionlost',c:c.name,t:now()});c.sub=false;c.got=c.n}
  if(!c.sub){k.send(packet(0x82,h(31000),props(),U('echo/'+c.name),by(1)));const s=await reply(k,9);if(s.at(-1)>2)fail('REFUSED sub '+s.at(-1).toString(16));c.sub=true}
  const e=await mpub(k,'state/'+c.name,'on '+k.no,1,[]);if(e)fail('REFUSED state '+e)},
 async put(c,k,v){const e=await mpub(k,'echo/'+c.name,v,0,[pair('Producer-Id','p'+c.era+'-'+(c.by=='pw'?c.i:'')),pair('Sequence',''+c.seq)]);if(!e)return true;if(/sequence/.test(e))return gap(c,e);fail('REFUSED pub '+e)}}};
async function run(c){const p=P[c.proto];await sleep(Math.random()*C.ramp);let storm=0;
 while(!G.stop){const n=1+Math.floor(Math.random()*C.nodes),t0=now(),k=c.k=new Conn(c,n);k.no=++c.no;k.deadline=t0+c.patience;count('try');storm=G.storm;const gen=c.by=='cert'?G.cert:c.by=='token'?G.kid:0;
  const enter=()=>{if(!k.in){k.in=now();k.deadline=0;c.up=true;count('in')}};
  try{await k.get(()=>k.ok);await p.open(c,k);if(c.proto=='mqtt'||c.proto=='kafka'&&c.by!='cert')enter();
   while(!G.stop){if(c.v==null){if(G.quiet&&k.in){await k.until(()=>0,3000);if(c.proto=='mqtt')k.send(by(0xc0,0));continue}c.first=now();c.v=`${c.name} ${c.n} ${c.first}`;c.fresh=k.in&&k.no}
    const t=now();if(await p.put(c,k,c.v)){if(c.fresh==k.no)lat.push(now()-c.first);enter();k.last=t;c.n++;c.seq++;c.v=null;count('ack');await k.until(()=>0,c.period*(.5+Math.random()))}else if(!c.bad)await k.until(()=>0,500+Math.random()*1000)}
  }catch(e){if(!(e instanceof Fail))throw e;k.end(e.message);const w=e.message.replace(/20\d\d-[\d-]+T[\d:.]+Z/,'T').slice(0,90);
   count((c.bad?'bad ':c.out?'out ':'')+(k.in?'lost ':'fail ')+c.proto+' '+w+(k.in&&!/REF|DISC|storm/.test(w)?' n'+n:''));
   if(/^REFUSED/.test(w)){c.refused++;if(!c.bad&&c.refused<4)ev.push({e:'refused',c:c.name,kind:c.proto+'-'+c.by,w,t0,t:now(),n,gen,exp:c.exp,was:!!k.in});await sleep(c.bad?G.hammer?0:C.badGap:5000)}}
  c.up=false;if(k.in||k.acc)c.conns.push([k.no,n,t0,k.acc||k.in,k.last||0,k.at||0,k.why]);await sleep(c.bad&&G.hammer?50:200+Math.random()*C.backoff)}}
const all=[];for(let i=C.w;i<C.n+C.bad;i+=C.workers){const[proto,b]=C.kinds[i%C.kinds.length].split('-'),bad=i>=C.n;const how=bad?(proto=='kafka'&&i%2?'scram':'pw'):b;
 all.push({i,name:'d'+i,proto,by:how,bad,user:'u'+i%C.users,n:0,seq:0,era:0,no:0,got:0,refused:0,conns:[],period:C.period,delay:i%7<2?600:0,patience:C.patience[i%11%C.patience.length]})}
all.forEach(c=>context(c));all.forEach(run);let tick=now();
setInterval(()=>{const up={};for(const c of all)if(!c.bad&&!c.out&&!c.up)up[c.proto+'-'+c.by]=(up[c.proto+'-'+c.by]||0)+1;console.log(JSON.stringify({S,lat,down:up,ev,lag:now()-tick-1000}));tick=now();S={};lat=[];ev=[]},1000);
require('readline').createInterface({input:process.stdin}).on('line',l=>{const m=JSON.parse(l);Object.assign(G,m);
 if(m.out){const s=new Set(m.out);for(const c of all)if(s.has(c.name))c.out=true}
 if(m.drop)for(const c of all)if(c.i%13>=m.keep)c.k?.end('storm');
 if(m.dump){fs.writeFileSync(m.dump+C.w+'.tmp',JSON.stringify(all.map(c=>({name:c.name,proto:c.proto,by:c.by,bad:c.bad,user:c.user,n:c.n,got:c.got,sub:c.sub,refused:c.refused,delay:c.delay,up:c.up,conns:c.k&&(c.k.in||c.k.acc)&&!c.k.why?[...c.conns,[c.k.no,0,0,c.k.acc||c.k.in,c.k.last||0,0,null]]:c.conns}))));fs.renameSync(m.dump+C.w+'.tmp',m.dump+C.w)}}).on('close',()=>process.exit());
