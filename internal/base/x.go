package base
import ("os";"strings")
var xs=os.Getenv("X")
func X(c byte) bool {return strings.IndexByte(xs,c)>=0}
