"""Kills the receivers three times in one copy, and prints what had crossed, was stored and was asked for at each kill.

FLOCKSHIFT_BIN=BINARY PYTHONPATH=cases/lib python3 killed-receivers.py"""
import os,time,re,urllib.request
from concurrent.futures import ThreadPoolExecutor
from cluster import *
from verdict import *
def met(n):
    t=urllib.request.urlopen(f"http://{n['metrics']}/metrics").read().decode()
    g=lambda p:sum(float(x) for x in re.findall(r'^flockshift_link_'+p+r'\S* (\S+)$',t,re.M))
    return dict(un=g('held_bytes.*unstored'),win=g('window_bytes'),rec=g('received_bytes'),**{k+x:g(f'step{y}_total.*bulk.*{k}') for k in('store','claim') for x,y in(('_s','_seconds'),('_n','s'))})
def check():
  with cluster("--nodes",3,"--hosts",1,"--link","30mbit") as c:
    img=c.scratch/"a.raw"; img.write_bytes(blocks(11700)); M=11700*2048
    c.load("east","f",{"a":{"d":img}},"s")
    b=c.link_bytes(); job=c.run("copy","east:f@s","west","--detach")["job"]; out=[]
    for pc in 10,50,90:
        need(lambda:c.link_bytes()>=b+M*pc//100,100,"x",.05)
        ns=c.nodes("west","link")
        with ThreadPoolExecutor(4) as p:
            at=p.submit(c.link_bytes); ms=list(p.map(met,ns)); at=at.result()
            for n in ns: os.kill(n['pid'],9)
            k=c.link_bytes(); time.sleep(1); k2=c.link_bytes()
            st=sum(f.stat().st_size for f in Path(ns[0]['data_dir'],'store/packs').iterdir())
            list(p.map(lambda n:c.dev("start",n['name']),ns))
        s=lambda k:sum(m[k] for m in ms)
        out.append(f"[crossed {(k2-b)/1e6:.2f} afterkill {(k2-k)/1e6:.2f} packs {st/1e6:.2f} rec {s('rec')/1e6:.2f} unst {s('un')/1e6:.2f} win {s('win')/1e6:.2f} store {s('store_s')/max(1,s('store_n')):.3f}s]")
    j=c.run("job","wait",job); j=c.run("job","show",job)
    return True,f"{(c.link_bytes()-b)/M:.3f} again {j.get('chunks_sent_again')} "+"\n".join(["",*out])
conclude(check)
