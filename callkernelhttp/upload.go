package callkernelhttp

import (
	"sync"
	"time"
)

// progressInterval is the time over which the rate of an upload is measured.
const progressInterval = time.Second

// upload collects a large body that has a share of the text budget. It loses its text and its share if another request waits
// while it is too slow to finish within bodyTimeout. The read stays blocked, so this needs no support for deadlines.
type upload struct {
	mutex        sync.Mutex
	body         *requestBody
	timer        *time.Timer
	checkedBytes int
	hasEnded     bool
}

func startUpload(body *requestBody) *upload {
	u := &upload{body: body, checkedBytes: len(body.text)}
	u.mutex.Lock()
	defer u.mutex.Unlock()
	u.timer = time.AfterFunc(progressInterval, u.checkProgress)
	return u
}

func (u *upload) Write(data []byte) (int, error) {
	u.mutex.Lock()
	defer u.mutex.Unlock()
	if u.hasEnded {
		return 0, errBusy
	}
	u.body.text = append(u.body.text, data...)
	return len(data), nil
}

func (u *upload) checkProgress() {
	u.mutex.Lock()
	defer u.mutex.Unlock()
	if u.hasEnded {
		return
	}
	isSlow := int64(len(u.body.text)-u.checkedBytes) < u.body.textShare/int64(bodyTimeout/progressInterval)
	if u.hasEnded = isSlow && u.body.limiter.textWaiterCount.Load() > 0; u.hasEnded {
		u.body.release()
		return
	}
	u.checkedBytes = len(u.body.text)
	u.timer.Reset(progressInterval)
}

// finishUpload returns errBusy if the body was dropped, and otherwise readErr.
func (u *upload) finishUpload(readErr error) error {
	u.mutex.Lock()
	defer u.mutex.Unlock()
	if u.timer.Stop(); u.hasEnded {
		return errBusy
	}
	u.hasEnded = true
	return readErr
}
