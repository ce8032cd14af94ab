"""Run in a new network namespace whose loopback has a tbf qdisc. Pings share the link with 4 paced downloads."""
import socket,time,multiprocessing as mp,threading,fcntl,termios,struct
FILE_BYTES=32<<20
def serve(listener):
    data=bytes(FILE_BYTES)
    def send_files(c):
        while c.recv(1): c.sendall(data)
    while True: threading.Thread(target=send_files,args=(listener.accept()[0],),daemon=True).start()
def download(mode,index,count,barrier,out):
    def connect():
        s=socket.socket()
        if mode=='rcvbuf': s.setsockopt(socket.SOL_SOCKET,socket.SO_RCVBUF,128<<10)
        s.connect(('127.0.0.1',9000)); return s
    s=connect(); b=bytearray(128<<10); queued=0
    if mode=='after-unpaced':
        s.send(b'x')
        for _ in range(FILE_BYTES//len(b)): s.recv_into(b,0,socket.MSG_WAITALL)
    barrier.wait(); period=len(b)*count/100e6; due=time.time()+index*(100+1/count)*period; end=time.time()+7
    while time.time()<end:
        if mode=='new': s=connect()
        time.sleep(max(0,due-time.time())); s.send(b'x')
        for _ in range(FILE_BYTES//len(b)):
            due+=period
            while due<time.time(): due+=period
            time.sleep(max(0,due-time.time())); queued=max(queued,struct.unpack('i',fcntl.ioctl(s,termios.FIONREAD,b'0000'))[0]); s.recv_into(b,0,socket.MSG_WAITALL)
    out.put(queued>>10)
l=socket.create_server(('127.0.0.1',9000)); mp.Process(target=serve,args=(l,),daemon=True).start()
u=socket.socket(type=socket.SOCK_DGRAM); u.bind(('127.0.0.1',9001))
for mode,count in (('none',0),('reused',4),('after-unpaced',4),('new',4),('rcvbuf',4)):
    barrier=mp.Barrier(count+1); out=mp.Queue()
    for i in range(count): mp.Process(target=download,args=(mode,i,count,barrier,out)).start()
    barrier.wait(); t=time.time(); r=[]
    while time.time()<t+6:
        a=time.time(); u.sendto(b'x',('127.0.0.1',9001)); u.recv(1); d=(time.time()-a)*1e3
        r+=[d-k for k in range(int(d)+1)]; time.sleep(.001)
    r.sort(); print(mode,['%.2f'%r[int(len(r)*p)] for p in(.5,.9,.99,.999)],'queued KiB',[out.get() for _ in range(count)],flush=True)
