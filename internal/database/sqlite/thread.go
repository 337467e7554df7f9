package sqlite
import ("os";"syscall";"unsafe")
type ioThread struct{ req,resp [2]int; file *os.File; raw syscall.RawConn }
//go:nosplit
//go:norace
func serve(in,out uintptr, m *[4]uintptr){ entersyscallblock()
 for { n,_,_:=syscall.RawSyscall6(syscall.SYS_READ,in,uintptr(unsafe.Pointer(m)),32,0,0,0); if n!=32 {continue}
  syscall.RawSyscall6(syscall.SYS_PWRITE64,m[0],m[1],m[2],m[3],0,0)
  syscall.RawSyscall6(syscall.SYS_FDATASYNC,m[0],0,0,0,0,0)
  syscall.RawSyscall6(syscall.SYS_WRITE,out,uintptr(unsafe.Pointer(m)),1,0,0,0) } }
var thread *ioThread
var msg [4]uintptr
func writeAndSync(m [4]uintptr){
 if thread==nil { t:=&ioThread{}; thread=t; syscall.Pipe(t.req[:]); syscall.Pipe2(t.resp[:],syscall.O_NONBLOCK); t.file=os.NewFile(uintptr(t.resp[0]),""); t.raw,_=t.file.SyscallConn(); go serve(uintptr(t.req[0]),uintptr(t.resp[1]),&msg) }
 sent:=false
 thread.raw.Read(func(fd uintptr) bool {
  if !sent { sent=true; syscall.RawSyscall(syscall.SYS_WRITE,uintptr(thread.req[1]),uintptr(unsafe.Pointer(&m)),32); return false }
  _,_,e:=syscall.RawSyscall(syscall.SYS_READ,fd,uintptr(unsafe.Pointer(&m)),1); return e==0 })
}
