// Package pgserver runs PostgreSQL on loopback for tests.
package pgserver

import (
	"context"
	"database/sql"
	"errors"
	"fmt"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync/atomic"
	"syscall"
	"time"

	_ "github.com/jackc/pgx/v5/stdlib" // The driver "pgx".

	"github.com/gulmarfreight/callkernel/internal/testing/kerneltest"
	"github.com/gulmarfreight/callkernel/internal/testing/loopback"
)

// unprivilegedID is the user and group "nobody". PostgreSQL refuses to run as root.
const unprivilegedID = 65534

// ErrNotInstalled is the error of Create if it finds no PostgreSQL.
var ErrNotInstalled = errors.New("needs initdb and postgres, on PATH or in /usr/lib/postgresql")

// Server is a database cluster in a temporary directory.
type Server struct {
	programDirectory, directory, address string
	releaseAddress                       func()
	process                              *exec.Cmd
	databaseCount                        atomic.Int64
}

// Create returns a running server with the given settings, each of the form NAME=VALUE. Remove must follow.
func Create(settings ...string) (_ *Server, err error) {
	program, err := exec.LookPath("initdb")
	if installed, _ := filepath.Glob("/usr/lib/postgresql/*/bin/initdb"); err != nil && len(installed) > 0 {
		program = installed[len(installed)-1]
	} else if err != nil {
		return nil, ErrNotInstalled
	}
	if program, err = filepath.EvalSymlinks(program); err != nil { // PATH may lack the other programs.
		return nil, err
	}
	addresses, release, err := loopback.ReserveAddresses(1)
	if err != nil {
		return nil, err
	}
	s := &Server{programDirectory: filepath.Dir(program), address: addresses[0], releaseAddress: release}
	if err = s.initializeDirectory(settings); err == nil {
		err = s.Start()
	}
	if err != nil {
		s.Remove()
		return nil, err
	}
	return s, nil
}

func (s *Server) newCommand(program string, args ...string) *exec.Cmd {
	command := exec.Command(filepath.Join(s.programDirectory, program), append(args, "-D", s.directory)...)
	if command.Dir = s.directory; os.Geteuid() == 0 {
		command.SysProcAttr = &syscall.SysProcAttr{Credential: &syscall.Credential{Uid: unprivilegedID, Gid: unprivilegedID}}
	}
	return command
}

func (s *Server) runProgram(program string, args ...string) error {
	if output, err := s.newCommand(program, args...).CombinedOutput(); err != nil {
		return fmt.Errorf("%s: %w: %s", program, err, output)
	}
	return nil
}

func (s *Server) createDirectory() (err error) {
	if s.directory, err = os.MkdirTemp("", "callkernel-postgresql-"); err == nil && os.Geteuid() == 0 {
		err = os.Chown(s.directory, unprivilegedID, unprivilegedID)
	}
	return err
}

func (s *Server) initializeDirectory(settings []string) error {
	if err := s.createDirectory(); err != nil {
		return err
	}
	if err := s.runProgram("initdb", "--no-sync", "--auth=trust", "--username=test", "--encoding=UTF8", "--locale=C"); err != nil {
		return err
	}
	file, err := os.OpenFile(filepath.Join(s.directory, "postgresql.auto.conf"), os.O_WRONLY|os.O_APPEND, 0)
	if err != nil {
		return err
	}
	host, _, _ := net.SplitHostPort(s.address)
	_, err = fmt.Fprintf(file, "listen_addresses='%s'\nunix_socket_directories=''\nmax_connections=400\n%s\n", host, strings.Join(settings, "\n"))
	return errors.Join(err, file.Close())
}

// Start returns once the server accepts connections.
func (s *Server) Start() error {
	log, err := os.Create(filepath.Join(s.directory, "server.log"))
	if err != nil {
		return err
	}
	defer log.Close()
	if os.Geteuid() == 0 { // TakeBackup copies the file.
		if err := log.Chown(unprivilegedID, unprivilegedID); err != nil {
			return err
		}
	}
	_, port, _ := net.SplitHostPort(s.address)
	command := s.newCommand("postgres", "-p", port)
	command.Stdout, command.Stderr = log, log
	if err := command.Start(); err != nil {
		return err
	}
	s.process = command
	if err := s.waitForStatement(`SELECT`); err != nil {
		output, _ := os.ReadFile(log.Name()) // err is the cause.
		return fmt.Errorf("PostgreSQL does not start: %w: %s", err, output)
	}
	return nil
}

// waitForStatement repeats statement until it succeeds.
func (s *Server) waitForStatement(statement string) error {
	for deadline := time.Now().Add(kerneltest.Timeout); ; time.Sleep(20 * time.Millisecond) {
		if err := s.executeStatement(statement); err == nil || time.Now().After(deadline) {
			return err
		}
	}
}

func (s *Server) executeStatement(statement string) error {
	db, err := sql.Open("pgx", s.formatURL("postgres"))
	if err != nil {
		return err
	}
	defer db.Close()
	_, err = db.ExecContext(context.Background(), statement)
	return err
}

func (s *Server) formatURL(database string) string {
	return "postgres://test@" + s.address + "/" + database + "?sslmode=disable"
}

// CreateDatabase returns the URL of an empty database. options are those of CREATE DATABASE.
func (s *Server) CreateDatabase(options ...string) (url string, _ error) {
	name := fmt.Sprint("test_", s.databaseCount.Add(1))
	return s.formatURL(name), s.executeStatement(`CREATE DATABASE ` + name + " " + strings.Join(options, " "))
}

// Crash ends all processes of the server at once, without a checkpoint or a flush of its log. The next Start recovers the data.
func (s *Server) Crash() {
	if s.process != nil {
		_ = s.process.Process.Signal(syscall.SIGQUIT) // The server may have exited.
		_ = s.process.Wait()
		s.process = nil
	}
}

// Remove ends the server, and deletes its files.
func (s *Server) Remove() {
	s.Crash()
	s.releaseAddress()
	os.RemoveAll(s.directory)
}
